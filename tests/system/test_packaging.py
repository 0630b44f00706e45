"""Builds the Debian package and the Python client's wheel, and uses them outside the checkout."""

import gzip
import os
import re
import shutil
import subprocess
import sys
import zipfile

import pytest

import node_process
from block_format import encode_list, make_transactions
from node_process import BIN_DIRECTORY, REPOSITORY, TIMEOUT_S, get_program_output

BUILD_DIRECTORY = BIN_DIRECTORY.resolve().parent
UNIT_PATH = "lib/systemd/system/blockrelay.service"
MANUAL_PATH = "share/man/man1/blockrelay.1.gz"

pytestmark = pytest.mark.xdist_group("packaging")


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
    assert list_files(tmp_path / "bin") == {"blockrelay", "blockrelay-bitcoin-bridge"}
    assert set(os.listdir(tmp_path / "share/blockrelay")) == {
        "alerts.yml",
        "dashboard.json",
        "examples",
    }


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


def test_upgrade_with_a_lost_node_key_succeeds_and_restarts_nothing(package_prefix, tmp_path):
    directory = tmp_path / "data"
    script = (
        'adduser() { :; }; install() { :; }; systemctl() { :; }; runuser() { shift 3; "$@"; }\n'
        + (REPOSITORY / "packaging/debian/postinst")
        .read_text()
        .replace("/usr/bin", f"{package_prefix}/bin")
        .replace("/var/lib/blockrelay", str(directory))
        .replace("/run/systemd/system", str(tmp_path))
        .replace("deb-systemd-invoke", "echo")
    )
    command = ["sh", "-c", script, "postinst", "configure"]
    assert "try-restart" in run_command(*command)
    (directory / "node.key").unlink()
    output = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    assert "init --new-node-key" in output
    assert "try-restart" not in output


def test_package_has_no_lintian_error_and_is_hardened(package_path):
    assert "hardening" not in run_command(
        "lintian", "--fail-on=error", "--display-info", package_path
    )


def test_packaged_bridge_runs_as_documented(package_prefix, tmp_path):
    page = (package_prefix / "share/doc/blockrelay/bridge.md").read_text()
    script = page.partition("```sh\n")[2].partition("```")[0]
    environment = {
        "HOME": tmp_path,
        "PATH": f"{package_prefix}/bin:/usr/bin:/bin",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": f"{package_prefix}/lib/python3/dist-packages:"
        f"{package_prefix}/share/blockrelay/examples",
    }
    command = ["timeout", str(TIMEOUT_S), "bash", "-ec", script]
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)
    *_, mined_id, received_id = re.findall(r"\w{64}", output)
    assert mined_id == received_id


def test_packaged_ledger_is_found_as_documented(package_prefix, tmp_path):
    page = (package_prefix / "share/doc/blockrelay/clients.md").read_text()
    export_line, submit_line, _ = page.partition("```sh\n")[2].split("\n", 2)
    script = (
        f"unset PYTHONPATH; {export_line.replace('/usr', str(package_prefix))}\n"
        f"PYTHONPATH+=:{package_prefix}/lib/python3/dist-packages\n"
        f"export PYTHONDONTWRITEBYTECODE=1 PATH=/usr/bin; {submit_line}"
    )
    run_command("bash", "-ec", script, cwd=tmp_path)
    assert (tmp_path / "ledger.sqlite").exists()


def test_embedded_ledger_builds_against_the_development_package(
    package_path, package_prefix, tmp_path
):
    (library_path,) = package_path.parent.glob("libblockrelay-dev_*.deb")
    run_command("lintian", "--fail-on=error", library_path)
    run_command("dpkg-deb", "--extract", library_path, tmp_path)
    prefix = tmp_path / "prefix"
    run_command(
        "cmake", "--install", BUILD_DIRECTORY, "--component=development", "--prefix", prefix
    )
    assert set(map(os.path.basename, list_files(prefix))) == set(
        map(os.path.basename, list_files(tmp_path / "usr"))
    )
    source_directory = package_prefix / "share/blockrelay/examples/embedded_ledger"
    build_directory = tmp_path / "build"
    run_command(
        "cmake",
        "-GNinja",
        "-B",
        build_directory,
        f"-DCMAKE_PREFIX_PATH={tmp_path}/usr",
        source_directory,
    )
    run_command("cmake", "--build", build_directory)
    command = (build_directory / "embedded_ledger", tmp_path / "data")
    assert run_command(*command, "a", "b") == 'height 1: "a" "b"\n'
    assert run_command(*command, "c") == 'height 1: "a" "b"\nheight 2: "c"\n'


def test_manual_covers_every_command_and_option(package_prefix):
    manual = gzip.decompress((package_prefix / MANUAL_PATH).read_bytes()).decode()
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


def test_unit_permits_writes_outside_the_data_directory(package_prefix):
    lines = (package_prefix / UNIT_PATH).read_text().splitlines()
    assert {"ProtectSystem=full", "User=blockrelay", "CapabilityBoundingSet="} <= set(lines)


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
