// Keeps CLI11 from reading a command line as something that its writer did not mean.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace leasehold::cli {

// The words after the program's name, last first, as App::parse takes them.
std::vector<std::string> words_for(const CLI::App& app, std::span<char* const> arguments);

}  // namespace leasehold::cli
