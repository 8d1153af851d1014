/* The race between grant, release and the evictor's claim, on one slot.
 *
 * Invariant: a reader whose lease is unexpired and unreleased sees the stamp that it was granted.
 * And once every reader has released, the object is not held.
 *
 * The evictor reads the expiry without the lock, as a filter, then claims under the lock. With
 * -DCLAIM_ON_FILTER it trusts the unlocked read. With -DNO_SPENT_SET a release counts each time it
 * arrives. Both must fail. Sealed windows are left to the property test: here a grant stretches the
 * one window, as it does when the pool is empty.
 */
#define READERS 2
#define GRANTS 2 /* for each reader */
#define TTL 2
#define END_OF_TIME 3

bool locked;
byte now;
byte expiry, watermark, count, last_token, stamp;
bool spent[READERS * GRANTS + 1];
byte finished;

inline lock() { atomic { !locked -> locked = true } }
inline unlock() { locked = false }

/* One store at a time, since the evictor's filter can look between any two. */
inline close_window() { expiry = 0; watermark = last_token; count = 0 }

inline expire() {
  seen = now;
  if
  :: seen >= expiry -> close_window()
  :: else
  fi
}

inline release() {
  lock();
  expire();
  if
  :: token > watermark && !spent[token] ->
#ifndef NO_SPENT_SET
    spent[token] = true;
#endif
    count--;
    if
    :: count == 0 -> close_window()
    :: else
    fi
  :: else
  fi;
  seen = 0;
  unlock()
}

active [READERS] proctype reader() {
  byte round, deadline, token, granted_stamp, seen;
  for (round : 1 .. GRANTS) {
    deadline = now + TTL; /* counted from before the request */
    lock();
    expire();
    expiry = seen + TTL;
    d_step { count++; last_token++; token = last_token; granted_stamp = stamp; seen = 0 };
    unlock();

    assert(stamp == granted_stamp || now >= deadline);

    release();
    if
    :: release() /* a duplicate */
    :: skip
    fi;
    d_step { deadline = 0; token = 0; granted_stamp = 0 }
  }
  atomic { finished++; assert(finished < READERS || expiry == 0) }
}

active proctype evictor() {
  byte seen;
end:
  do
  :: stamp < 2 && now >= expiry ->
    lock();
    seen = now;
    if
#ifdef CLAIM_ON_FILTER
    :: true ->
#else
    :: seen < expiry
    :: else ->
#endif
      stamp++; /* the slot goes to a new object */
      close_window()
    fi;
    seen = 0;
    unlock()
  od
}

active proctype clock() {
end:
  do
  :: d_step { now < END_OF_TIME -> now++ }
  od
}
