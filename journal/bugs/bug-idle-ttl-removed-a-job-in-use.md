# `idle_ttl` removed a job that was in use

**Found by** a model tester.

**How it showed.** A job went, with its kept objects, while a taker with the cluster's secret worked its queue. A put that came as a job was expiring was acknowledged and erased.

**Cause.** Only a stored object or a read lease counted as use. An expiring job turned new clients away but served other requests, which the census that closed it had not seen.

**Fix.** The session notes every client's request under the prefix, and only then reads the job's state. While that is expiring, the answer is `Busy`. So a request is either seen by the closing census or not served.
Leases, writes in flight and waits count for as long as they last. A model tester found that a put which waits at its queue's limit did not, at first.

**Tests.** `jobs/idle_ttl_removes_a_queue_that_is_being_worked` and `jobs/put_does_not_save_a_job_that_is_expiring`.

**Cost.** While any job has an `idle_ttl`, requests with the cluster's secret are copied and decoded twice, as those of jobs are. One that meets an expiring job waits about half a second, or fails if etcd is down.
A program that polls a job's key now keeps the job.

**Ruled out.** Counting a connection as a client once it has touched the prefix: one put by an operator would keep the job for good.

## A client that is paused while its node restarts

The case is `jobs/paused_clients_job_is_removed_after_a_restart`.

A client that is cut off sends and answers exactly what one on a dead machine does. So no rule keeps the first one's job and removes the second's, which is what `idle_ttl` is for.
A paused client, or a forked child that has made no call, differs only in that its kernel is alive.

| Design | Why it was left |
|---|---|
| Record in the map that a job has clients, and remove it only once they are seen to end | A job that dies with its nodes would never be removed |
| Start a thread in each forked child | A child with threads cannot enter a user namespace |

**Fix.** A job's client holds a port open, and its nodes list that in their segments. A restarted node dials those ports before it reports the job as idle. No answer counts as death, so no job stays for ever.
At first only the background visit told the port, and the case paused its client before that. The request for the map now carries it too.

**Cost.** One listening socket in each client with a job's secret. After a restart, a job whose machines are silent goes up to 2 s later for each 128 of its clients on a node.

**What stays.** A client that is cut off, which has no fix: `jobs/cut_off_clients_job_is_removed_after_a_restart`. That needs no restart, since its connections break in the end. Also a paused one that nodes cannot dial, or whose node has lost its segment.

**A bug of the fix.** A model tester had the next job's clients draw the ports of a dead job's, which then stayed. A client that ends is now struck from the segment at once, and a port counts only if it takes a connection and leaves it alone for 3 s.
The cases are `jobs/next_jobs_ports_keep_a_dead_job` and `jobs/ports_of_clients_that_died_unseen_keep_a_job`. If clients die while their node is down, a silent server that comes to have one of their ports still keeps their job until it ends: `jobs/silent_server_on_a_dead_clients_port_keeps_its_job`.

| Another bug of the fix | Fix | Case in `jobs/` |
|---|---|---|
| Each dial stayed in a paused client's queue. After hours that was full, and the job was removed | A node holds one connection, with keepalives | `dials_fill_a_paused_clients_backlog` |
| A forked child that had closed its client still had its parent's port | It closes that | `closed_forks_port_keeps_its_job_after_a_restart` |

Such a child also had its parent's connections, which kept the job until it ended. The inherited client's locks may be held, so a job's client now lists its sockets without a lock.
A child that closes the client, or makes its first call, puts a socket that leads nowhere in the place of each whose inode is still the same. The case is `jobs/closed_forked_client_keeps_its_job`.
