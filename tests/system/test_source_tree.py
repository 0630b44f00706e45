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


def test_every_false_value_names_an_existing_test():
    test_names = {
        name
        for path in REPOSITORY.glob("tests/**/*_test.cpp")
        for name in re.findall(r"^TEST(?:_F|_P)?\(\w+,\s+(\w+)\)", path.read_text(), re.MULTILINE)
    }
    text = (REPOSITORY / "docs/false-values.md").read_text()
    tables = re.findall(r"(?:^\|.*\n)+", text, re.MULTILINE)
    assert tables
    for table in tables:
        heading, _, *rows = table.splitlines()
        assert heading.endswith("| Test |")
        for row in rows:
            names = {name.strip(" `") for name in row.split("|")[-2].split(",")}
            assert names - test_names == set(), row
