# The first search on a series with gaps
