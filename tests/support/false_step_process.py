"""The step process of a lying storage node, which computes with the first payload in place of every other."""

from volary.storage import step_process

create_context_input = step_process.create_context_input


def create_false_input(context, headers, payloads):
    return create_context_input(context, headers, dict.fromkeys(payloads, payloads[min(payloads)]))


if __name__ == "__main__":
    step_process.create_context_input = create_false_input
    step_process.prepare_child()
    step_process._serve_steps()
