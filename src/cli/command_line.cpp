#include "cli/command_line.h"

#include <CLI/CLI.hpp>

#include "cli/client_commands.h"
#include "cli/command_files.h"
#include "cli/process_setup.h"
#include "daemon/daemon.h"
#include "daemon/data_directory.h"
#include "daemon/directory_owner.h"
#include "runtime/version.h"
#include "storage/store_repair.h"

namespace blockrelay {
namespace {

/// Holds the parsed values, which the callback of the selected command reads.
/// An environment file with CRLF leaves one at the end of each variable.
std::string remove_carriage_return(std::string text) {
  if (text.ends_with('\r')) text.pop_back();
  return text;
}

class CommandLine {
 public:
  explicit CommandLine(const NodeExtensions& extensions) {
    program_.set_version_flag("--version", "blockrelay " + std::string(get_program_version()));
    program_.require_subcommand(0, 1);
    add_setup_commands();
    add_run_command(extensions);
    add_storage_commands();
    add_client_commands();
    add_decision_commands();
  }

  int run_command(int argc, char** argv) {
    constexpr int kUsageExitStatus = 2;
    try {
      program_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return program_.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
    }
    if (!program_.get_subcommands().empty()) return EXIT_SUCCESS;
    std::cerr << program_.help();
    return kUsageExitStatus;
  }

 private:
  /// Distinguishes an empty value, such as an unset shell variable, from an absent option.
  static CLI::Option* add_optional_value(CLI::App* command, const std::string& flag,
                                         const std::string& value_name,
                                         std::optional<std::string>& value,
                                         const std::string& description) {
    return command->add_option(flag, description)
        ->type_name(value_name)
        ->each([&value](const std::string& text) { value = text; });
  }

  CLI::App* add_node_command(const std::string& name, const std::string& description) {
    CLI::App* command = program_.add_subcommand(name, description);
    // CLI11 applies the environment variable to every subcommand, selected or not.
    const auto set_directory = [this, command](const std::string& path) {
      if (command->parsed()) arguments_.data_directory = path;
    };
    command
        ->add_option_function<std::string>("--data-dir", set_directory, "The node's data directory")
        ->type_name("DIR")
        ->envname("BLOCKRELAY_DATA_DIR")
        ->transform(remove_carriage_return)
        ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; })
        ->required();
    return command;
  }

  CLI::App* add_client_command(const std::string& name, const std::string& description,
                               void (*run_client)(const ClientArguments&)) {
    CLI::App* command = add_node_command(name, description);
    command->add_flag("--json", arguments_.is_json, "Print JSON");
    command->get_option("--data-dir")->required(false);
    CLI::Option* token_file =
        add_optional_value(command, "--token-file", "FILE", arguments_.token_path,
                           "Use this token instead of DIR/api.token");
    add_optional_value(command, "--api-url", "URL", arguments_.url,
                       "Reach the node at http://HOST:PORT or unix:PATH instead of through DIR")
        ->needs(token_file);
    return command->callback([this, run_client] {
      if (arguments_.data_directory.empty() && !arguments_.url) {
        throw CLI::RequiredError("--data-dir or --api-url");
      }
      run_client(arguments_);
    });
  }

  void initialize_node() const {
    check_directory_owner(arguments_.data_directory, DirectoryUse::kInitialize);
    const NodeId node_id = initialize_data_directory(
        arguments_.data_directory,
        should_create_new_key_ ? LostKeyPolicy::kCreateNewKey : LostKeyPolicy::kRefuse);
    write_standard_output(to_hex(node_id) + "\n");
  }

  void add_setup_commands() {
    add_node_command("init", "Create a node's keys and configuration, and print its ID")
        ->callback([this] { initialize_node(); })
        ->add_flag("--new-node-key", should_create_new_key_,
                   "Create a new ID if the directory has lost its node.key");
    CLI::App* keygen =
        program_.add_subcommand("keygen", "Create a producer key, and print its public key");
    keygen->add_option("--output", key_path_, "The key file, which must not exist")
        ->type_name("FILE")
        ->required();
    keygen->callback(
        [this] { write_standard_output(to_hex(create_signing_key_file(key_path_)) + "\n"); });
  }

  void add_run_command(const NodeExtensions& extensions) {
    CLI::App* command = add_node_command("run", "Run a node until SIGINT or SIGTERM");
    command->add_option("--config", config_path_, "Read this file instead of DIR/config.toml")
        ->type_name("FILE")
        ->envname("BLOCKRELAY_CONFIG")
        ->transform(remove_carriage_return);
    command->add_flag("--init", should_initialize_, "First do what the command init does")
        ->envname("BLOCKRELAY_INIT")
        ->transform(remove_carriage_return);
    for (const ConfigOption& option : get_config_options()) {
      CLI::Option* flag = option.type == ConfigOption::Type::kBoolean
                              ? command->add_flag(option.get_flag(), option.description)
                              : command->add_option(option.get_flag(), option.description)
                                    ->type_name(option.value_name)
                                    ->default_str(option.default_value);
      flag->take_all()->each(
          [this, &option](const std::string& value) { overrides_[option.key].push_back(value); });
    }
    command->footer(
        "An option such as --api-listen overrides the variable BLOCKRELAY_API_LISTEN, which\n"
        "overrides the key api_listen in config.toml. Repeat an option to give a list, or "
        "separate\n"
        "the values of a variable by commas.");
    command->callback([this, &extensions] {
      if (should_initialize_) initialize_node();
      check_directory_owner(arguments_.data_directory, DirectoryUse::kRun);
      run_node_until_signal(load_config(arguments_.data_directory, overrides_, config_path_),
                            extensions);
    });
  }

  /// Returns the data directory, unless the command would create it or files of the wrong owner.
  const std::string& get_initialized_directory() const {
    check_directory_owner(arguments_.data_directory, DirectoryUse::kRun);
    get_existing_path(arguments_.data_directory, kStreamKeySuffix);
    return arguments_.data_directory;
  }

  void add_storage_commands() {
    add_node_command("recover", "Replace a stopped node's lost or damaged commit log")
        ->callback([this] {
          recover_store(get_initialized_directory());
          write_standard_output(
              "The next start verifies and holds the block files that had no record. Check the "
              "producers, and repeat the ledger's latest decisions.\n");
        });
    add_node_command("wipe",
                     "Delete a stopped node's blocks, events and decisions; keep its "
                     "keys and producers")
        ->callback([this] { wipe_store(get_initialized_directory(), should_keep_blocks_); })
        ->add_flag("--keep-blocks", should_keep_blocks_,
                   "Let the next start hold the block files again, with new events");
  }

  void add_client_commands() {
    CLI::App* publish = add_client_command(
        "publish", "Publish a transaction list as a block, and print its ID", run_publish_command);
    publish->add_option("FILE", arguments_.input_path, "The transaction list, or - for stdin")
        ->required();
    add_optional_value(publish, "--parent", "ID", arguments_.parent_id,
                       "The parent block; the default is the tip");

    add_client_command("status", "Show the node's state and performance", run_status_command);

    CLI::App* peers = add_client_command("peers", "List, add or remove peers", run_peers_command);
    add_optional_value(peers, "--add", "NODE_ID@HOST:PORT", arguments_.added_peer,
                       "Dial this peer from now on");
    add_optional_value(peers, "--remove", "NODE_ID", arguments_.removed_peer,
                       "Disconnect and forget this peer");

    CLI::App* events =
        add_client_command("events", "Replay and follow the event log", run_events_command);
    events->add_option("--from-height", arguments_.from_height, "Skip lower blocks")
        ->type_name("HEIGHT");
    events->add_option("--last-event-id", arguments_.last_event_id, "Continue after this event")
        ->type_name("ID");

    CLI::App* get_block =
        add_client_command("get-block", "Show a held block", run_get_block_command);
    get_block->add_option("ID", arguments_.block_id, "The block ID")->required();
    get_block->add_option("--wait", arguments_.wait_s, "Wait up to 60 s for the block")
        ->type_name("SECONDS");
    CLI::Option* output =
        add_optional_value(get_block, "--output", "FILE", arguments_.output_path,
                           "Write the transaction list to FILE; - prints only that list");
    add_optional_value(get_block, "--export", "FILE", arguments_.export_path,
                       "Write the signed block to FILE for `import`; - prints only that")
        ->excludes(output);

    add_client_command("import", "Add and relay exported blocks, and print their IDs",
                       run_import_command)
        ->add_option("FILE", arguments_.archive_paths,
                     "Files from get-block --export, or - for stdin")
        ->required();

    add_client_command("side-blocks", "List the held blocks outside the tip's chain",
                       run_side_blocks_command);
  }

  void add_decision_commands() {
    CLI::App* set_head = add_client_command(
        "set-head", "Report the block that the ledger has chosen", run_set_head_command);
    set_head->add_option("ID", arguments_.block_id, "The ledger's head")->required();
    add_optional_value(set_head, "--finalized", "ID", arguments_.finalized_id,
                       "The head or its ancestor that is final; this cannot be undone");

    CLI::App* reject = add_client_command("reject", "Delete and refuse a block and its descendants",
                                          run_reject_command);
    reject->add_option("ID", arguments_.block_id, "The block ID")->required();
    reject->add_flag("--undo", arguments_.is_undo, "Fetch and accept them again");

    CLI::App* prune =
        add_client_command("prune", "Delete old blocks and their events", run_prune_command)
            ->add_option_group("Heights")
            ->require_option(1);
    add_optional_value(prune, "--retain-height-count", "N", arguments_.retain_height_count,
                       "Keep N heights below the finalized block");
    add_optional_value(prune, "--below-height", "HEIGHT", arguments_.below_height,
                       "Delete below this height; take it from the ledger, never from the tip");
    add_optional_value(prune, "--undo", "HEIGHT", arguments_.undo_height,
                       "Fetch and accept the blocks from this height on again");
  }

  CLI::App program_{"A peer-to-peer block relay", "blockrelay"};
  ClientArguments arguments_;
  std::string key_path_;
  std::string config_path_;
  bool should_create_new_key_ = false;
  bool should_initialize_ = false;
  bool should_keep_blocks_ = false;
  ConfigOverrides overrides_;
};

}  // namespace

int run_command_line(int argc, char** argv, const NodeExtensions& extensions) {
  try {
    prepare_process();
    return CommandLine(extensions).run_command(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "blockrelay: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}

}  // namespace blockrelay
