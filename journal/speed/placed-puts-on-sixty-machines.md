# The first `put_under` on 60 machines

## The question

On one machine, `relay` by reference sustains as much as hashed memcached. Among 60 hosts in namespaces it ran at 0.75 to 0.9 of that, and a prototype on separate machines at 1.4.
Those disagree, and the next work depends on which is true. So: what does the real `put_under` relay on 60 separate machines, beside memcached, and where does the time go there?
Only separate machines have their own cores and links, and differ in speed. Sixty is the user's size.
