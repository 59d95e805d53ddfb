# The rule language and its plan

## The problem

Engineers must be able to write the rules behind real bugs, and trust a rule that stays quiet. The
second half is the hard one. A monitor that reports nothing looks the same whether the system is
healthy or the rule has a typo, so most decisions below turn a quiet pass into an error.

The operators came from twelve public bug reports against Akka, Flink, OpenWhisk, Eclair, Erlang and
Orleans. Writing them out (`examples/`) was the check on that choice. Eleven have a rule, two of those
only in part, and each is one rule of one or two clauses. None needs a sequence or a step window. The
twelfth happens entirely between shard regions, which are transport here. The obvious rule for "a stop
overtook stashed commands", with the entity's receive as its trigger, cannot work: a command that stays
in the stash is never received. The trigger has to be the send.

None of these decisions was measured against a built alternative. They are about meaning, not speed.

## Variables bind on first use, so a typo is a wildcard

In `must be preceded by Ack(order: ordr)`, `ordr` is a new variable, any ack satisfies the clause, and
the rule passes for ever. The options:

| Option | Against it |
|---|---|
| Declare variables | Every rule gets longer |
| Refuse every variable that is used once | Naming a field is also how one gets it shown on one message alone |
| Only warn | A warning in a CI log is no fix for a wrong answer |

The compiler refuses a once-used variable of three or more letters that is a near miss for a `when`
variable which the clause leaves out, and warns of every other. One-letter names cannot be judged that
way, since all are one edit apart; for those there is only the warning, and the empty-key warning.

The same trap has two other forms, both refused outright: `status: PAID`, meant as an enum constant
(variables must start in lower case), and `_`, which would join every place where it is written.

## A history shares its key and nothing else

Rules with the same history may share its state, so it cannot depend on any one rule's other variables.
A name that is in the history and in a clause, but not in the key, would look like a join and not be
one. Treating the two as different variables would have been legal and silent. It is an error instead.

## The key is what every pattern binds

A clause is keyed by the variables that every alternative of every `when` event, of its target and of
its `unless` binds; with a history, by the history's key. A finer key for each pattern would index
better, but then the events that decide one verdict could sit on different monitors. The cost is that
a clause with little in common has a coarse or empty key. That stays legal, because the calculator
example needs it: its messages carry no request id, and `cause` alone tells requests apart.

## Conditions have three values

A condition that cannot be evaluated (text ordered against a number, a division by zero, an unreadable
field) is neither true nor false. False would hide a violation of `must not`, and invent one of `must`.
`and` and `or` follow Kleene's logic, so a guard works on either side. Arithmetic is decimal, as money
is: with longs `7 / 2` is 3 and sums overflow, and with doubles `0.1 + 0.2 == 0.3` is false. Equality
across types is false and not an error, because ids are often a mix of `42` and `"T-9"`.

## Hashing is checked like a type

A hashed value never equals a plain one, so joining the two makes a rule that never matches, or always
fires. Each variable is hashed or plain, and mixing them is a compile error. Comparing a hashed field
with a literal could work if the compiler had the key, but the key is meant to stay with the agents.

The first version covered a declared name wherever it stood in a path. Reading how agents resolve
fields showed other ways to the same value, `getCard()` and protobuf's `card_id` for `cardId`, which
would have left in the clear. A declaration now covers those too.

## Parsing

ANTLR's adaptive lookahead settles the one real ambiguity for free: whether `or` continues a condition
or starts another pattern. Its recursion is the risk, so the grammar recurses only at parentheses, and
their depth is counted on the tokens before parsing starts. Only the first syntax error is reported.

ANTLR's set of expected tokens no longer holds an optional keyword once the parser has passed its
place, so suggestions fall back on all keywords. That fallback answered `withn` with `with`; the longer
word now wins a tie. Of twenty typical slips, typed in to read the answers, the four where a list of
expected tokens helped least got a sentence each.

A seeded fuzz test damages a good file word by word. 500,000 cases (`-Dfuzz.cases=500000
-Dfuzz.seed=2`) found no crash; 10,000 run in every build.

## Rule tests run the real engine

A small interpreter for traces would have been simpler, and would have been a third reading of the
semantics, free to disagree with production. Instead a trace is encoded as the batches that an agent
would send, and given to the engine. Replaying a ground-truth log uses the same encoder. All nodes share
one exact clock there, which makes ids repeatable and means that no stamp's clock has to be remembered.
The price is that replay cannot show the effects of clock error or loss.

An expectation of `held` fails if the rule never triggered, and any verdict but `held` must be
expected. Otherwise a misspelt message in a trace would make a passing test.
