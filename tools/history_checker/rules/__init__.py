"""The rules of docs/promises.md. Each public function yields one guarantee's violations."""
