"""The command lines of `serve` and `init`. A setting is a flag with _ for -, and None omits it."""


def _flags(settings: dict[str, object]) -> list[str]:
    given = {name: each for name, each in settings.items() if each is not None}
    return [f"--{name.replace('_', '-')}={each}" for name, each in given.items()]


def serve_command(program: str, /, **settings: object) -> list[str]:
    return [program, "serve", *_flags(settings)]


def init_command(program: str, /, **settings: object) -> list[str]:
    """It founds the cluster that a node with these settings would join."""
    own = {name: each for name, each in settings.items() if name.startswith(("etcd", "name"))}
    return [program, "init", *_flags(own)]
