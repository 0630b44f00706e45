# A decision's response showed another request's state

**Found by** a review of the API.

**Symptom.** Of concurrent `PUT /v1/head` requests, some were answered with another's `head_id`. Prunes and rejections had the same race.

**Cause.** The handlers read the status after the decision had returned.

**Fix.** The decision queue copies the state when it applies a decision, and `Relay` passes that copy on through an optional
parameter. It saves one call to the engine. Returning the copy broke programs that return these calls from a `void` function, among them the example.

**Tests.** `test_concurrent_decisions_get_their_own_answers` and `DecisionOrderTest.AnswerIgnoresALaterDecision`.
