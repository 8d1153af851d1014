# Four command lines exited 0 with the wrong result

**Found by** a model tester of the operator's tools.

| Command | Did | Cause | Now |
|---|---|---|---|
| `put k --value= --keep` | Stored `--keep` | CLI11 takes the next word for an empty value | Stores the empty value |
| `rm a ++` | Left `++` | CLI11 ends a subcommand there | Exits 2, unless `--` comes first |
| `weights fetch w /dev/stdout` | Appended the version | Only `-` counted as standard output | Writes only the bytes |
| `get k /dev/fd/1 >> FILE` | Replaced the file | It was taken for any regular file | Writes to the open descriptor |

**Tests.** `tests/cli/test_arguments.py`. The fixes cost nothing.
