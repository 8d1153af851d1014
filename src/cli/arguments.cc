#include "cli/arguments.h"

#include "cli/failure.h"

namespace leasehold::cli {
namespace {

bool takes_value(const CLI::App& app, const std::string& word) {
  const CLI::Option* option = word.starts_with('-') ? app.get_option_no_throw(word) : nullptr;
  if (option != nullptr) return option->get_items_expected_min() > 0;
  return std::ranges::any_of(app.get_subcommands({}),
                             [&](const CLI::App* each) { return takes_value(*each, word); });
}

}  // namespace

std::vector<std::string> words_for(const CLI::App& app, std::span<char* const> arguments) {
  std::vector<std::string> words;
  bool is_value = false;
  bool options_ended = false;
  for (const std::string word : arguments) {
    words.push_back(word);
    if (std::exchange(is_value, false) || options_ended) continue;
    // CLI11 would end the subcommand there, and drop the word.
    if (word == "++") quit(Exit::kInvalid, "put -- before an argument that is ++");
    // CLI11 would take the next word for the value.
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      words.back().pop_back();
      words.emplace_back();
    }
    options_ended = word == "--";
    is_value = takes_value(app, word);
  }
  std::ranges::reverse(words);
  return words;
}

}  // namespace leasehold::cli
