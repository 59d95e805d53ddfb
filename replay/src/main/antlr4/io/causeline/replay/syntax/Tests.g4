// Tests of rules: short runs with the verdicts that they should get. See docs/rule-tests.md.
grammar Tests;

file        : (entities | subtype | test)* EOF ;
entities    : 'entity' kind (',' kind)* ;
subtype     : 'message' type 'extends' type (',' type)* ;
test        : 'test' STRING '{' statement* expectation+ '}' ;

statement   : verb='wait' NUMBER unit=IDENTIFIER
            | verb='dead' 'letter' message
            | 'outside' verb='sends' message recipients?
            | 'thread' thread=STRING (verb='sends' message recipients? | verb='waits' 'for' message)
            | actor ( verb='sends' message recipients?
                    | verb='waits' 'for' message
                    | verb=('receives' | 'persists') message
                    | verb='leaves' message 'unhandled'
                    | verb='takes' NUMBER ('step' | 'steps')
                    | verb='spawns' actor
                    | verb=('starts' | 'stops' | 'fails')
                    ) ;
recipients  : 'to' actor (',' actor)* ;
actor       : kind ('(' literal ')')? ;
kind        : IDENTIFIER | STRING | 'thread' | 'waits' | 'for' | 'persists' | 'leaves' | 'unhandled' ;
message     : type fields? ;
type        : word ('.' word)* ;
fields      : '(' (field (',' field)* ','?)? ')' ;
field       : fieldPath ':' (literal | elements) ;
elements    : '[' (literal (',' literal)*)? ']' ;
fieldPath   : segment ('.' segment)* ;
segment     : word ('(' ')')? ('[' ']')* ;
literal     : '-'? NUMBER | STRING | 'true' | 'false' | 'null' ;

expectation : 'expect' ruleName
              ( verdict=('held' | 'unchecked' | 'open' | 'untriggered')
              | verdict='violated' ('clause' clause=NUMBER)? (times=NUMBER ('time' | 'times'))?
                ('with' fields)?
              ) ;
ruleName    : word | HYPHENATED ;

word        : IDENTIFIER | 'entity' | 'message' | 'extends' | 'test' | 'wait' | 'dead' | 'letter'
            | 'outside' | 'sends' | 'receives' | 'takes' | 'step' | 'steps' | 'spawns' | 'starts'
            | 'stops' | 'fails' | 'to' | 'true' | 'false' | 'null' | 'expect' | 'held' | 'unchecked'
            | 'open' | 'untriggered' | 'violated' | 'clause' | 'time' | 'times' | 'with'
            | 'thread' | 'waits' | 'for' | 'persists' | 'leaves' | 'unhandled' ;

NUMBER      : [0-9]+ ('_' [0-9]+)* ('.' [0-9]+)? ;
IDENTIFIER  : [\p{L}_$] [\p{L}\p{M}\p{Nd}_$]* ;
HYPHENATED  : IDENTIFIER ('-' [\p{L}\p{M}\p{Nd}_$]+)+ ;
STRING      : '"' ('\\' (["\\nrt] | 'u' HEX HEX HEX HEX) | ~["\\\n])* '"' ;
COMMENT     : '#' ~'\n'* -> skip ;
SPACE       : [\p{White_Space}\u200B\uFEFF]+ -> skip ;
STRAY       : . ;

fragment HEX : [0-9a-fA-F] ;
