"""Builds the Debian package and the Python client's wheel, and uses them outside the checkout."""

import re
import shutil
import subprocess
import sys
import zipfile

import pytest

import node_process
from block_format import encode_list, make_transactions
from node_process import BIN_DIRECTORY, REPOSITORY, get_program_output

BUILD_DIRECTORY = BIN_DIRECTORY.resolve().parent
UNIT_PATH = "lib/systemd/system/blockrelay.service"
MANUAL_PATH = "share/man/man1/blockrelay.1"


def run_command(*command, cwd=None):
    return subprocess.check_output(command, cwd=cwd, text=True)


def list_files(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def package_path(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "-G", "DEB", "-B", output_directory, cwd=BUILD_DIRECTORY)
    (path,) = output_directory.glob("blockrelay_*.deb")
    return path


@pytest.fixture(scope="module")
def package_prefix(package_path):
    run_command("dpkg-deb", "--extract", package_path, package_path.parent / "root")
    return package_path.parent / "root/usr"


def test_package_depends_on_runtime_libraries(package_path):
    field = run_command("dpkg-deb", "--field", package_path, "Depends")
    dependencies = {entry.split()[0] for entry in field.split(",")}
    assert {"adduser", "libc6", "libsodium23", "libsqlite3-0", "libssl3"} <= dependencies
    assert not [name for name in dependencies if name.endswith("-dev")]


def test_cmake_installs_the_files_of_the_package(package_prefix, tmp_path):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    assert list_files(tmp_path) == list_files(package_prefix)
    assert list_files(tmp_path / "bin") == {"blockrelay"}
    assert list_files(tmp_path / "share/blockrelay") == {"alerts.yml", "dashboard.json"}


def test_packaged_program_relays_a_block(package_prefix, start_node, monkeypatch):
    program = package_prefix / "bin/blockrelay"
    monkeypatch.setattr(node_process, "PROGRAM", program)
    monkeypatch.chdir(package_prefix)
    producer = start_node()
    receiver = start_node(producer)
    assert program in receiver.process.args
    encoded = encode_list(make_transactions(5000))
    block_id = get_program_output("publish", "--data-dir", producer.directory, "-", stdin=encoded)
    assert receiver.wait_for_transactions(block_id) == encoded


def test_manual_covers_every_command_and_option(package_prefix):
    manual = (package_prefix / MANUAL_PATH).read_text()
    manual_words = set(re.findall(r"[\w-]+", re.sub(r"\\f[BIR]|\\", "", manual)))
    usage = get_program_output("--help")
    commands = re.findall(r"^  ([a-z-]+) ", usage.partition("Subcommands:")[2], re.MULTILINE)
    assert "run" in commands
    usage += "".join(get_program_output(command, "--help") for command in commands)
    assert {*commands, *re.findall(r"--[a-z-]+", usage)} - manual_words == set()


def test_unit_is_valid_and_hardened(package_prefix, tmp_path):
    unit = (package_prefix / UNIT_PATH).read_text()
    unit_path = tmp_path / "blockrelay.service"
    unit_path.write_text(unit.replace("=blockrelay ", f"={package_prefix}/bin/blockrelay "))
    run_command("systemd-analyze", "verify", "--man=no", "--recursive-errors=no", unit_path)
    # Fails if the exposure is above 2.0 on systemd's scale from 0 to 10.
    run_command("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit_path)


def test_client_wheel_needs_only_the_standard_library(node, tmp_path):
    source_directory = shutil.copytree(REPOSITORY / "clients/python", tmp_path / "source")
    build_script = "from setuptools import build_meta; build_meta.build_wheel('dist')"
    run_command(sys.executable, "-c", build_script, cwd=source_directory)
    (wheel_path,) = source_directory.glob("dist/*.whl")
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(tmp_path / "site")
    assert "blockrelay_client/py.typed" in list_files(tmp_path / "site")
    script = f"from blockrelay_client import *; print(RelayClient('{node.directory}').is_live())"
    output = run_command(sys.executable, "-ESc", script, cwd=tmp_path / "site")
    assert output == "True\n"
