# One copy, and both copies from the writer, on 60 machines

## The question

On one machine, a writer that sends both copies has a lower put p99 than the chain. On six hosts with slow links an earlier form of it was up to 10% slower.
Only separate machines have real links and round trips. So: which of the two relays more at the user's size, and what does `copies=1` give there, beside memcached with one copy?
