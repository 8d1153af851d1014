# Polling on separate machines

## The question

On VMs of two cores, an object cost about 1,000 µs of CPU time at 300 a second, against 400 for memcached. At the peak, our own code took three times what it takes on one machine.
Polling and timers are the suspects. On one machine a reply comes within microseconds, so polling pays there, and only real links can show what it costs.
So: where does that time go, and what is lost if nothing polls? Twelve machines are the fewest that give a thread over eight peers, with some to spare.
