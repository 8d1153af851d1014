"""A module whose hooks save it in another form cannot fetch what a module of its kind published.

One saves its tied, square head transposed. The other saves bf16 bits as fp16, beside an fp32 layer
of that size. load_state_dict takes both. --control leaves out the hooks.
"""

import torch
from torch import nn

from leasehold import weights
from tests.bugs import rig


def hooked(model, key, save, load):
    if not rig.CONTROL:
        model.register_state_dict_post_hook(lambda _, s, *rest: s.update({key: save(s[key])}))
        model.register_load_state_dict_pre_hook(lambda _, s, *rest: s.update({key: load(s[key])}))
    return model


def transposed():
    model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8))
    model[1].weight = model[0].weight
    return hooked(model, "1.weight", lambda t: t.t().contiguous(), torch.t)


def bits():
    model = nn.Sequential(nn.Linear(4, 4).bfloat16(), nn.Linear(4, 4))
    return hooked(
        model, "0.weight", lambda t: t.clone().view(torch.half), lambda t: t.view(torch.bfloat16)
    )


def main():
    client, report = rig.Node(64).client(), {}
    for make in transposed, bits:
        trainer, sampler = make(), make()
        make().load_state_dict(trainer.state_dict())
        weights.publish(client, "policy", trainer.state_dict())
        try:
            weights.fetch(client, "policy", into=sampler)
            outcome = all(map(torch.equal, trainer.parameters(), sampler.parameters()))
        except Exception as error:
            outcome = repr(error)[:75]
        report[make.__name__] = outcome
    return all(each is True for each in report.values()), f"{report}"


rig.run(main)
