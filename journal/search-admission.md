# Admitting searches by memory
