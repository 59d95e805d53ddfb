# Hashing follows the stored field

## The problem

`hash field card` covered the paths that have that word. Two finds read the same value by other words, and a search by reflection showed how many ways there are:

| Hashed | Read in the clear by |
|---|---|
| `card` | `copy$default$2()`, `_2()`, any getter of another name, a trait's `shop$HasCard$$card`, a captured `val$card`, a `oneof`'s field |
| `card`, which is a getter | The field that it returns |
| `payment.card` | `payment.value.card`, `payment.get().card` |
| `items[].card` | `items.head().card`, `items.prefix1[].card` |
| `card.value` | `card` |
| `number`, a value class's field | Any option that holds the value class |

## Options

| Option | Finding |
|---|---|
| Refuse such paths in the compiler | It has no classes |
| Hash the value, whatever the path | The monitors have compiled that path as plain, and would compare a hash with literals: wrong verdicts |
| Compare each value with the hashed fields' values | It costs reads for each message, misses `card.trim()`, and two numbers can be equal by chance |
| Refuse a path whose names have a hashed path as a subsequence | `customer.town.name` would be lost under `hash field customer.name` |
| **Follow the hashed paths beside each step, as the agent finds its member** | Chosen |

`FieldPath` kept each part's member by class. It now keeps them in a tree, by the classes before them too. Each node knows what is left of each hashed path (`HashedFields`), and a node that reaches one is simply unreadable.
So reading a message does what it did before. A step inside an option, a collection or a tuple keeps what is left, and a step into an application's field of another name drops it.

Agents get the declarations in the plan's list of hashed paths. An agent of 0.8.0 takes them for paths that it never reads, so the protocol is unchanged. That agent still leaks.

## What is refused without need

Under the option `methods`, a method is refused if its code, or what that calls, reads fields of all the names on a hashed path, or may print an object that could hold anything.

A copy that the application keeps in another field is another value, and reflection or a virtual call into a subclass can hide a read from this search. Only the application's owner can allow such a method.

## What went wrong

The first test tried every method of every collection five deep, and was ended after ten minutes. It now keeps a twelfth of the ways that have two calls or more; `-DshareOfLongWays=1` keeps all.
It found one leak in the first fix: `toString()` of a class whose hashed name is a method.

The first fix also refused too much in three places, to save work: it went by a hashed path's last name for value classes and methods, and guessed the steps before a collection. A tester found the first at once: [hashed-id-blinds-other-ids](../bugs/security/hashed-id-blinds-other-ids.md).

## What it costs

A step with one shown field was timed in memory, as the best of 150 rounds of a thread's processor time, three times each in turn on crowded cores. The ranges overlap, so no cost was seen.

| Nanoseconds a step, while `card` is hashed | 0.8.0 | Now |
|---|---|---|
| A stored field | 82 to 115 | 90 to 111 |
| Three parts, through an option | 139 to 197 | 142 to 184 |
| Three elements, after two parts | 252 to 389 | 263 to 307 |

The first message of each class also has its class file read, for each part that is a method. That was not timed.
