# Awaited gets on a thin link gave up replies that were on their way

**Found by** a model tester.

**How it showed.** Of 36 gets of 400 KB over 24 Mbit/s, most were `Unavailable`.

**Cause.** Only its own reply was progress to a lookup, so each asked again while that waited behind the others.

**Fix.** A lookup makes progress while a long reply is arriving on its connection.

**Test.** `clients/awaited_gets_on_a_thin_link_give_up_their_own_replies`.

**Cost.** It turns to another copy later, if its node is slow but still sending.
