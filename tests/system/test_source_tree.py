"""Properties of the source tree that neither the compiler nor the linker checks."""

import re
from collections import defaultdict

import pytest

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


@pytest.mark.parametrize("page_name", ["false-values.md", "known-issues.md"])
def test_every_row_names_an_existing_test(page_name):
    patterns = {"*_test.cpp": r"^TEST(?:_F|_P)?\(\w+,\s+(\w+)\)", "test_*.py": r"^def (test_\w+)"}
    test_names = {
        name
        for file_pattern, name_pattern in patterns.items()
        for path in (REPOSITORY / "tests").rglob(file_pattern)
        for name in re.findall(name_pattern, path.read_text(), re.MULTILINE)
    }
    text = (REPOSITORY / "docs" / page_name).read_text()
    tables = re.findall(r"(?:^\|.*\n)+", text, re.MULTILINE)
    assert tables
    for table in tables:
        heading, _, *rows = table.splitlines()
        assert heading.endswith("| Test |")
        for row in rows:
            names = {name.strip(" `") for name in row.split("|")[-2].split(",")}
            assert names - test_names == set(), row


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_every_relative_link_has_a_target():
    patterns = ["*.md", "docs/*.md", "journal/*.md", "experiments/**/*.md"]
    links = [
        (page, page.parent / (file_name or page.name), anchor)
        for pattern in patterns
        for page in REPOSITORY.glob(pattern)
        for file_name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text())
    ]
    assert links
    assert [
        f"{page}: {target}#{anchor}"
        for page, target, anchor in links
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ] == []
