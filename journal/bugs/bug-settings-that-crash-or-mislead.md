# A long dotted key crashed the reader of settings

**Found by** a model tester, on real processes.

**How it showed.** A key of 100,000 parts gave SIGSEGV. Also, `segment = false` or `"None"` made a file of that name.

**Cause.** The TOML parser recurses for each part. Any text but `none` was a path.

**Fix.** A file with over 4,096 dots is refused. `none` may be in any case, and a truth value is refused.

**Tests.** `odd_settings_crash_or_make_a_file`.

**Cost.** None.
