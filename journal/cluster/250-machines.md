# 250 machines

## The first question

`put_under` has run on [60 machines](../speed/whole-placed-puts-on-sixty-machines.md), and [256 nodes](256-nodes.md) only on one machine, with no load and 1,024 clients at a time.
One machine has too few process ids and cores for more. So, before membership is changed:

1. What share of its rate among 60 does a machine relay among 250, by reference, and where does the rest go?
2. Are 13,000 clients that start together served in 30 s, with no node taken out?
3. What do a slow link, a kill, and a rack's cut, repair and return cost the other machines?
