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

## Not fixed: a client that is paused while its node restarts

The case is `jobs/paused_clients_job_is_removed_after_a_restart`. Nothing was built for it.

A client that is cut off sends and answers exactly what one on a dead machine does. So no rule keeps the first one's job and removes the second's, which is what `idle_ttl` is for.
A paused client, or a forked child that has made no call, differs only in that its kernel is alive.

| Design | Why it was left |
|---|---|
| Record in the map that a job has clients, and remove it only once they are seen to end | A job that dies with its nodes would never be removed |
| Have a restarted node dial its former clients | Every client would need a port that nodes can reach, and nodes a lasting list of them |
| Start a thread in each forked child | A child with threads cannot enter a user namespace |
