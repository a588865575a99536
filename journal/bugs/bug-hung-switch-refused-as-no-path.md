# A flow at a hung switch is refused as `no_path`

**Found by** a model-made tester, who stalled the control connection of an egress switch and modified its flow.

**Symptom.** The change was refused as `no_path`, while the old path delivered every packet. It was installed once the switch answered.

**Cause.** A search uses no switch that cannot be programmed. The refusal is right, and `docs/routing.md` says so. `docs/api.md` described the reason more narrowly, and was changed to agree.

**Since 0.5.0** the reason is `domain_unavailable`, once the domain has noticed the silence: see [the children's side of the allocator](../allocator-children.md#unknown-is-not-down).
