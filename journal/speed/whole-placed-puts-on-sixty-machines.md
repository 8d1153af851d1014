# `put_under` on 60 machines, once every node heads

## The question

On [twelve machines](polling-on-separate-machines.md), `relay` by reference now runs at 0.9 of memcached placed alike, and 1.4 times hashed memcached. The goal is twice hashed memcached on 60.
Twelve cannot show that, since a hashed batch there meets only six pairs. Nor do they have the slow machines that 60 always have, which may now be demoted.
So: what are the ratios at the user's size, in three turns, and do named keys gain or lose beside `8edbc661`?

## A second question

In that series, puts left their hosts, and every host had the same long waits. Twelve machines had not shown it.
So: is it the spilling for room, the spilling for speed, or the test for silence? The same sixty must run with each turned off in the client.
