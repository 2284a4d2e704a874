"""Generates the module of the gateway's messages before a build."""

import shutil
import tempfile
from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtoHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        source_directory = Path(self.root, "src")
        with tempfile.TemporaryDirectory() as include_directory:
            # The path below the include directory determines the name of the module.
            proto_file = Path(include_directory, "intervalkv", "_gateway.proto")
            proto_file.parent.mkdir()
            shutil.copy(Path(self.root, "gateway.proto"), proto_file)
            outputs = [f"--python_out={source_directory}", f"--pyi_out={source_directory}"]
            if protoc.main(["protoc", f"-I{include_directory}", *outputs, str(proto_file)]) != 0:
                raise RuntimeError(f"protoc cannot compile {proto_file}")
        build_data["artifacts"].append("src/intervalkv/_gateway_pb2.*")
