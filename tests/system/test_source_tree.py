"""Properties of the source code that neither the compiler nor the linker checks."""

import re
from collections import defaultdict

from node_process import REPOSITORY


def test_no_two_headers_define_the_same_type():
    """The linker would silently use one definition's inline functions for both types."""
    paths_by_type = defaultdict(set)
    for path in [*REPOSITORY.glob("src/**/*.h"), *REPOSITORY.glob("testnet/**/*.h")]:
        text = path.read_text()
        namespace = re.search(r"^namespace (\S+) \{", text, re.MULTILINE)[1]
        for name in re.findall(r"^(?:class|struct|enum class) (\w+) [^;]*?\{", text, re.MULTILINE):
            paths_by_type[f"{namespace}::{name}"].add(path)
    assert "blockrelay::Header" in paths_by_type
    assert {name: paths for name, paths in paths_by_type.items() if len(paths) > 1} == {}
