# Signals only the running background jobs of this shell, since the pid of a job that has exited can belong to another process.

# Sends the signal $1 to the job with the pid $2. Fails if that job has exited.
signal_job() {
  grep -qx "$2" <<<"$(jobs -pr)" && kill "-$1" "$2"
}

kill_jobs() {
  local pid
  for pid in $(jobs -pr); do kill -KILL "$pid" || true; done
  wait 2>/dev/null
}
