// The output of a sans-I/O component.
#pragma once

#include <list>
#include <optional>
#include <variant>

namespace blockrelay {

/// A component derives from this class instead of calling its owner, which calls poll_action until
/// it returns nothing, after each call to the component and after each completion of its jobs.
template <typename... Alternatives>
class ActionQueue {
 public:
  using Action = std::variant<Alternatives...>;

  [[nodiscard]] std::optional<Action> poll_action() {
    std::optional<Action> action;
    if (actions_.empty()) return action;
    action.emplace(std::move(actions_.front()));
    actions_.pop_front();
    return action;
  }

 protected:
  void push_action(Action action) { actions_.push_back(std::move(action)); }

 private:
  std::list<Action> actions_;
};

}  // namespace blockrelay
